{{- if .Values.connect.config }}
{{- $labels := include "latchdb.labels" (list .Release "connect") }}
{{- $name := printf "%s-connect" .Release.Name }}
{{- $config := printf "%s\n[monitoring]\nlisten = \"%s:%v\"\n" .Values.connect.config .Values.connect.listenAddress .Values.connect.port }}
apiVersion: v1
kind: ConfigMap
metadata: { name: {{ $name }}, labels: {{ $labels }} }
data: { connect.toml: {{ toJson $config }} }
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: {{ $name }}, labels: {{ $labels }} }
spec:
  replicas: {{ .Values.connect.replicaCount }}
  selector: { matchLabels: {{ $labels }} }
  template:
    metadata:
      labels: {{ $labels }}
      # A change of the file restarts the pods.
      annotations: { checksum/config: {{ sha256sum $config | quote }} }
    spec:
      {{- include "latchdb.podSettings" . | nindent 6 }}
      containers:
        - name: latchdb-connect
          {{- include "latchdb.containerSettings" . | nindent 10 }}
          command: [latchdb-connect, --config, /etc/latchdb-connect/config/connect.toml]
          ports:
            - { name: http, containerPort: {{ .Values.connect.port }} }
          readinessProbe:
            httpGet: { path: /health, port: http, scheme: HTTP }
          # `/health` also fails during the outage of a broker, which a restart does not repair.
          livenessProbe:
            httpGet: { path: /metrics, port: http, scheme: HTTP }
            timeoutSeconds: 5
          resources: {{ toJson .Values.connect.resources }}
          volumeMounts:
            - { name: config, mountPath: /etc/latchdb-connect/config }
            {{- if .Values.connect.secretName }}
            - { name: secrets, mountPath: /etc/latchdb-connect/secrets }
            {{- end }}
      volumes:
        - { name: config, configMap: { name: {{ $name }} } }
        {{- with .Values.connect.secretName }}
        - { name: secrets, secret: { secretName: {{ quote . }} } }
        {{- end }}
{{- end }}
