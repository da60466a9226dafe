{{/* The labels of every object of the region. */}}
{{- define "feeddb.regionLabels" -}}
app.kubernetes.io/name: feeddb
feeddb/region: {{ .Values.region | quote }}
{{- end }}

{{/* The labels that select the pod of the node with the given id. */}}
{{- define "feeddb.nodeLabels" -}}
app.kubernetes.io/name: feeddb
feeddb/node: {{ . | quote }}
{{- end }}
