# Required: built from deploy/Dockerfile.
image: ""
imagePullSecrets: []

# Required: a Secret with the files of `keystone certificates`.
tlsSecret: ""

# A Secret with the authority.pem whose certificates may read /metrics. By default, the cluster's may.
scraperSecret: ""

admin:
  name: root
  # Required: a Secret with the key `password`. It is read once, at the installation.
  passwordSecret: ""

blob:
  # Both are required.
  endpoint: ""
  bucket: ""
  region: us-east-1
  # Either a Secret with the key `credentials`, or a source such as web_identity.
  credentialsSecret: ""
  credentialsFrom: ""

# Required: three or more values of zoneLabel. Each gets storage.nodesPerZone nodes.
zones: []
zoneLabel: topology.kubernetes.io/zone

# Fixed for the life of the cluster.
partitions: 1024

clusterDomain: cluster.local
serviceAccountAnnotations: {}

# More options for every JVM.
javaOptions: ""

# Each role's cores are its request, and its threads follow them. Its memory is both its request and its limit.
directory:
  cores: 2
  memory: 2Gi
  disk: 10Gi
  storageClass: ""
  flags: []

storage:
  nodesPerZone: 2
  cores: 4
  memory: 16Gi
  # The disk must hold the cache and 3 GiB of log and swapped writes.
  disk: 120Gi
  diskCache: 100g
  storageClass: ""
  flags: []

proxy:
  replicas: 2
  cores: 4
  memory: 6Gi
  flags: []
