{{- $labels := include "latchdb.labels" (list .Release "replica") }}
{{- $indexes := until (int .Values.replicaCount) }}
apiVersion: v1
kind: Service
metadata: { name: {{ quote .Release.Name }}, labels: {{ $labels }} }
spec:
  clusterIP: None
  # A replica needs its peers in order to become ready.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    {{- range $name, $port := .Values.ports }}
    - { name: {{ $name }}, port: {{ $port }} }
    {{- end }}
    - { name: peer-quic, port: {{ .Values.ports.peer }}, protocol: UDP }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: {{ quote .Release.Name }}, labels: {{ $labels }} }
spec:
  maxUnavailable: 1
  selector: { matchLabels: {{ $labels }} }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: {{ quote .Release.Name }}, labels: {{ $labels }} }
spec:
  serviceName: {{ quote .Release.Name }}
  replicas: {{ .Values.replicaCount }}
  podManagementPolicy: Parallel
  # No probe tells whether the next restart is safe. Delete each pod after `latchdb replica check-restart` has passed at it.
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: {{ $labels }} }
  template:
    metadata: { labels: {{ $labels }} }
    spec:
      {{- include "latchdb.podSettings" . | nindent 6 }}
      # Each replica is a failure group of its own.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: {{ quote .Values.topologyKey }}, labelSelector: { matchLabels: {{ $labels }} } }
      containers:
        - name: latchdb
          {{- include "latchdb.containerSettings" . | nindent 10 }}
          command: [latchdb, serve, --config, /etc/latchdb/$(POD_NAME), --log-format, json]
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
          ports:
            {{- range $name, $port := .Values.ports }}
            - { name: {{ $name }}, containerPort: {{ $port }} }
            {{- end }}
            - { name: peer-quic, containerPort: {{ .Values.ports.peer }}, protocol: UDP }
          # The disruption budget counts the pods that pass it. It gates neither a peer's start nor a DNS record.
          readinessProbe:
            httpGet: { path: /ready, port: http, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/latchdb }
            {{- range $indexes }}
            - { name: config-{{ . }}, mountPath: /etc/latchdb/{{ $.Release.Name }}-{{ . }} }
            {{- end }}
      volumes:
        {{- range $indexes }}
        - { name: config-{{ . }}, secret: { secretName: {{ $.Release.Name }}-{{ . }} } }
        {{- end }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: {{ quote .Values.storage.size }} } }
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
