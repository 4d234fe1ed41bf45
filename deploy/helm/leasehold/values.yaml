# `leasehold init` writes this table to deployment/kubernetes/values.yaml. Do not edit it.
deployment: {}

image:
  # Where you have pushed the archive of scripts/build-image.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# "::" on a cluster with IPv6.
listenAddress: 0.0.0.0
# For how long the cluster's DNS may answer with a pod's old address. A new executor waits as long
# before it takes delegations.
dnsTtlSeconds: 30
log: info

spread:
  # Voters need three zones. Without this, the loss of one zone can stop the ledger.
  acrossZones: true
  # Voters need five nodes, and archives one each.
  acrossNodes: true

# A volume with the chain's import or backup, if it has one, such as
# `persistentVolumeClaim: { claimName: NAME }`. Every voter and archive mounts it, read-only.
firstStateVolume: {}

# Each `settings` has keys of docs/reference/configuration.md.
voters:
  # These sizes hold the default quotas. No CPU is limited, because throttling delays blocks.
  resources:
    requests: { cpu: "4", memory: 32Gi }
    limits: { memory: 32Gi }
  storage: { size: 500Gi, className: "" }
  # A voter exits after a few seconds, unless another one is down.
  terminationGracePeriodSeconds: 86400
  settings: {}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

archives:
  resources:
    requests: { cpu: "4", memory: 32Gi }
    limits: { memory: 32Gi }
  storage: { size: 1200Gi, className: "" }
  terminationGracePeriodSeconds: 3600
  # The disk holds what a voter's does, three times the first limit, the second, and the third for one owner.
  settings:
    max_history_bytes: 137438953472
    max_block_bytes: 137438953472
    max_recording_bytes_per_owner: 137438953472
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

executors:
  replicas: 3
  # Admission starts to refuse at 45% of a core in the worst case, so the target is below that.
  autoscaling: { enabled: false, maxReplicas: 30, cpuPercent: 40 }
  maxUnavailable: 1
  # Twice capacity_bytes for delegations, once for replicas, and the clients' buffers.
  resources:
    requests: { cpu: "1", memory: 4Gi }
    limits: { memory: 4Gi }
  # A drain takes seconds, unless the ledger is down. A shorter period then rolls back sooner.
  terminationGracePeriodSeconds: 86400
  settings: {}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

relays:
  # With 0, spectators connect to the executors. A change from or to 0 restarts the ledger nodes.
  replicas: 2
  autoscaling: { enabled: false, maxReplicas: 30, cpuPercent: 50 }
  maxUnavailable: 1
  resources:
    requests: { cpu: "1", memory: 2Gi }
    limits: { memory: 2Gi }
  terminationGracePeriodSeconds: 30
  settings: {}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

# Exists if the host list has a [proxy] table.
proxy:
  image: docker.io/library/nginx:1.28
  # A Secret of the type kubernetes.io/tls for the URL's host. A renewal needs no restart.
  tlsSecret: ""
  # The cluster's DNS service, under the cluster's domain.
  dnsService: kube-dns.kube-system.svc
  service: { type: LoadBalancer, annotations: {} }
  # Instead of a LoadBalancer. The controller must use HTTPS to the proxy, and allow WebSockets.
  ingress: { enabled: false, className: "", annotations: {} }
  replicas: 2
  autoscaling: { enabled: false, maxReplicas: 30, cpuPercent: 50 }
  maxUnavailable: 1
  workerCount: 2
  resources:
    requests: { cpu: "2", memory: 2Gi }
    limits: { memory: 2Gi }
  terminationGracePeriodSeconds: 30
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
