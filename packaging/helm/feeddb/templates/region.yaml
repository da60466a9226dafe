{{- if not .Values.storage.nodes }}
{{- fail "storage.nodes is empty; list the ids of the region's storage nodes" }}
{{- end }}
{{- range .Values.routers.nodes }}
{{- if has . $.Values.storage.nodes }}
{{- fail (printf "%s is in both storage.nodes and routers.nodes; list a node with both roles in storage.nodes" .) }}
{{- end }}
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: feeddb-{{ .Values.region }}
  labels: {{- include "feeddb.regionLabels" . | nindent 4 }}
  annotations: {{- toYaml .Values.clientService.annotations | nindent 4 }}
spec:
  type: {{ .Values.clientService.type }}
  selector:
    {{- include "feeddb.regionLabels" . | nindent 4 }}
    app.kubernetes.io/component: {{ if .Values.routers.nodes }}routers{{ else }}storage{{ end }}
  ports:
    - {name: https, port: 7100, targetPort: https}
---
# Draining machines evicts one of the region's pods at a time, and waits until it is ready again.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: feeddb-{{ .Values.region }}
  labels: {{- include "feeddb.regionLabels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "feeddb.regionLabels" . | nindent 6 }}
