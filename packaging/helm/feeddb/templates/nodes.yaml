{{- /* Each node has a StatefulSet of its own, so that it mounts only its own key, and any one node can be removed. */}}
{{- range $component, $group := pick .Values "storage" "routers" }}
{{- range $id := $group.nodes }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $id | quote }}
  labels: {{- include "feeddb.regionLabels" $ | nindent 4 }}
  annotations: {{- tpl (toYaml $.Values.nodeService.annotations) (dict "id" $id "Template" $.Template) | nindent 4 }}
spec:
  type: {{ $.Values.nodeService.type }}
  {{- if eq $.Values.nodeService.type "ClusterIP" }}
  clusterIP: None
  {{- end }}
  # A node becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: {{- include "feeddb.nodeLabels" $id | nindent 4 }}
  ports:
    - {name: https, port: 7100, targetPort: https}
    - {name: peer, port: 7101, targetPort: peer}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $id | quote }}
  labels: {{- include "feeddb.regionLabels" $ | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ $id | quote }}
  # Kubernetes cannot ask whether a node is safe to stop, so restart.sh replaces the pods.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "feeddb.nodeLabels" $id | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "feeddb.regionLabels" $ | nindent 8 }}
        feeddb/node: {{ $id | quote }}
        app.kubernetes.io/component: {{ $component }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # A router drains for up to 45 s, and a storage node then saves a checkpoint.
      terminationGracePeriodSeconds: 120
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      imagePullSecrets:
        {{- range $.Values.image.pullSecrets }}
        - name: {{ . | quote }}
        {{- end }}
      nodeSelector: {{- toYaml $group.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml $group.tolerations | nindent 8 }}
      affinity:
        podAntiAffinity:
          # The two logs that hold an acknowledged write must be on two machines. Routers must not fail together either.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: feeddb
                  app.kubernetes.io/component: {{ $component }}
      containers:
        - name: feeddb
          image: {{ printf "%s:%s" $.Values.image.repository ($.Values.image.tag | default $.Chart.AppVersion) | quote }}
          args:
            - server
            - --config=/etc/feeddb/feeddb.yaml
            - --data-dir=/var/lib/feeddb/{{ $id }}
            - --log-format=json
            {{- range $group.arguments }}
            - {{ . | quote }}
            {{- end }}
          env:
            # Without a CPU limit, the node would count all cores of the machine as its own.
            - {name: FEEDDB_CORE_SHARE, value: "{{ ceil $group.cores }}/1"}
          ports:
            - {name: https, containerPort: 7100}
            - {name: peer, containerPort: 7101}
          resources:
            requests: {cpu: {{ $group.cores | quote }}, memory: {{ $group.memory }}}
            limits: {memory: {{ $group.memory }}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # Loading the index of a large node takes minutes.
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          volumeMounts:
            - {name: config, mountPath: /etc/feeddb, readOnly: true}
            - {name: data, mountPath: /var/lib/feeddb}
      volumes:
        - name: config
          secret: {secretName: feeddb-{{ $id }}, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $group.storageClassName }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ $group.volumeSize }}}
{{- end }}
{{- end }}
