{{/* The labels of all the release's objects, which also select its pods. */}}
{{- define "seamline.labels" -}}
app.kubernetes.io/name: seamline
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* What every pod has, whether it runs a node or `seamline init`. */}}
{{- define "seamline.pod" -}}
serviceAccountName: {{ .Values.serviceAccountName | quote }}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
enableServiceLinks: false
securityContext: {runAsNonRoot: true, runAsUser: 1000, runAsGroup: 1000, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
{{- end }}

{{/* The same for its container. */}}
{{- define "seamline.container" -}}
name: seamline
image: {{ required "set image to one that is built from the repository's Dockerfile" .Values.image | quote }}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- with .Values.secrets.bucket }}
envFrom: [secretRef: {name: {{ quote . }}}]
{{- end }}
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  {{- range $name, $value := merge (deepCopy .Values.env) (dict "SEAMLINE_LOG_FORMAT" "json") }}
  - {name: {{ quote $name }}, value: {{ quote $value }}}
  {{- end }}
{{- end }}

{{- define "seamline.store" -}}
{{ printf "--store=%s" (required "set store to s3://bucket/prefix" .Values.store) | quote }}
{{- end }}

{{/* Prints `.` with a quarter added, for what a node uses beyond its budget. */}}
{{- define "seamline.withSlack" -}}
{{ div (add (mul . 5) 3) 4 }}
{{- end }}
