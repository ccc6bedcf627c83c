# One region of three replicas, eu-0 to eu-2, whose hosts are NAME.eu.NAMESPACE.svc.cluster.local. See docs/monitoring.md.
apiVersion: v1
kind: Service
metadata: { name: eu }
spec:
  clusterIP: None
  selector: { app: latchdb-eu }
  ports:
    - { name: resp, port: 7379 }
    - { name: http, port: 7380 }
    - { name: peer, port: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: eu }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: latchdb-eu } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: eu }
spec:
  serviceName: eu
  replicas: 3
  # No probe tells whether the next restart is safe. Delete each pod after `latchdb replica check-restart` has passed at it.
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: latchdb-eu } }
  template:
    metadata: { labels: { app: latchdb-eu } }
    spec:
      securityContext: { runAsUser: 7379, runAsGroup: 7379, fsGroup: 7379, fsGroupChangePolicy: OnRootMismatch }
      # Each replica is a failure group of its own.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: topology.kubernetes.io/zone, labelSelector: { matchLabels: { app: latchdb-eu } } }
      containers:
        - name: latchdb
          image: registry.example.com/latchdb
          command: [latchdb, serve, --config, /etc/latchdb/$(POD_NAME), --log-format, json]
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
          # This probe gates the pod's DNS record and the start of the next pod. `/ready` needs both, so it would never pass.
          readinessProbe:
            httpGet: { path: /health, port: 7380, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          resources:
            limits: { memory: 8Gi }
          volumeMounts:
            - { name: data, mountPath: /var/lib/latchdb }
            - { name: eu-0, mountPath: /etc/latchdb/eu-0 }
            - { name: eu-1, mountPath: /etc/latchdb/eu-1 }
            - { name: eu-2, mountPath: /etc/latchdb/eu-2 }
      volumes:
        - { name: eu-0, secret: { secretName: eu-0 } }
        - { name: eu-1, secret: { secretName: eu-1 } }
        - { name: eu-2, secret: { secretName: eu-2 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 50Gi } } }
