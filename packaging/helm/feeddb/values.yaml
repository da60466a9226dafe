# docs/kubernetes.md describes the installation.

# The region's name in the topology file. Required.
region: ""

image:
  # Where you pushed the image of the Dockerfile. Required.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# Nodes with the storage or reader role, whether or not they are routers too.
storage:
  # Their ids in the topology file. Each needs the secret feeddb-ID.
  nodes: []
  # Requested, and not limited: a throttled node would pause every query that it holds.
  cores: 3
  # Requested and limited. A node refuses new data from 75% of it.
  memory: 16Gi
  volumeSize: 100Gi
  # The default is the cluster's default class.
  storageClassName: ""
  nodeSelector: {}
  tolerations: []
  # Further flags of 'feeddb server', such as --list-cache-mib=4096.
  arguments: []

# Nodes with only the router role. Without any, the storage nodes serve the clients.
routers:
  nodes: []
  cores: 4
  memory: 4Gi
  volumeSize: 1Gi
  storageClassName: ""
  nodeSelector: {}
  tolerations: []
  arguments: []

# Each node's service, which is named after its id. Every node of every region must reach it.
nodeService:
  # ClusterIP gives a headless service. Use an internal LoadBalancer if the regions' pod networks are not connected.
  type: ClusterIP
  # Templates, in which .id is the node's id.
  annotations: {}

# The service feeddb-REGION, of the routers that are ready.
clientService:
  type: ClusterIP
  annotations: {}
