# Required: the image that you built from the Dockerfile, with its tag.
image: ""
imagePullSecrets: []

# The release NAME runs the replicas NAME-0, NAME-1 and so on. Each needs a Secret of the same name with its directory's files.
replicaCount: 3
# They must equal the ports of the topology file.
ports: { resp: 7379, http: 7380, peer: 7400 }
# The node label whose values are the failure groups. No two replicas of a release share one.
topologyKey: topology.kubernetes.io/zone
nodeSelector: {}
tolerations: []
# A replica derives its memory budgets from the limit.
resources:
  requests: { cpu: 2, memory: 8Gi }
  limits: { memory: 8Gi }
storage:
  size: 50Gi
  className: ""

connect:
  # The text of the configuration file, without the table [monitoring]. If it is empty, no connector runs.
  config: ""
  replicaCount: 2
  # For probes and metrics. Use "[::]" in an IPv6 cluster.
  listenAddress: 0.0.0.0
  port: 7381
  # A Secret whose files appear in /etc/latchdb-connect/secrets.
  secretName: ""
  resources:
    requests: { cpu: 500m, memory: 512Mi }
    limits: { memory: 1Gi }
