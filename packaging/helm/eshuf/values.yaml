# docs/kubernetes.md is the manual of this chart.

# Made from packaging/Dockerfile, such as registry.example.com/eshuf:0.5.0.
image: ""
imagePullPolicy: IfNotPresent
imagePullSecrets: []

# A Secret of yours with the key `secret`. Without one, the chart makes a random one and keeps it.
existingSecret: ""

tls:
  # Without TLS, the network can read tokens and records.
  enabled: true
  # A Secret of yours with `ca.crt`, `tls.crt` and `tls.key`, for *.RELEASE.NAMESPACE.svc.DOMAIN.
  # Without one, the chart makes an authority and a certificate for ten years.
  existingSecret: ""

clusterDomain: cluster.local

# Copies of each epoch. Datasets get one more.
copies: 2

# False lets metadata hosts, and workers, share a node. That is only for trials.
oneForEachNode: true

# For all pods, as for a cloud role.
serviceAccountAnnotations: {}
env: []
envFrom: []
volumes: []
volumeMounts: []

# Each of the three pools also takes `flags` for `eshuf node`, and Kubernetes's `resources`,
# `nodeSelector`, `tolerations`, `priorityClassName` and `podAnnotations`.

# The metadata hosts. Their number, 3 or 5, cannot change later.
meta:
  replicas: 3
  storage: 20Gi
  storageClassName: ""
  resources:
    requests: {cpu: "1", memory: 2Gi}

# Workers that keep their volumes.
workers:
  # `auto` leaves the number to an autoscaler.
  replicas: 4
  memory: 8GB
  storage: 500Gi
  storageClassName: ""
  # How long a pod may be away for a restart before others replace its copies.
  restartWithin: 10m
  # How long a pod that is scaled away may take to hand its data over. Its volume stays.
  drainSeconds: 3600
  resources:
    requests: {cpu: "4", memory: 10Gi}

# Workers on machines that may be taken away. Their volumes go with their pods, so they drain
# whenever they stop, for as long as that takes or their machine lasts.
spot:
  replicas: 0
  memory: 8GB
  storage: 500Gi
  storageClassName: ""
  resources:
    requests: {cpu: "4", memory: 10Gi}
