{{- if .Values.newCluster }}
# Prepares the empty store. It never runs at an upgrade, so a store that is later lost or misspelt founds no cluster.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{- include "seamline.labels" . | nindent 4 }}
  annotations:
    helm.sh/hook: pre-install
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 2
  template:
    spec:
      {{- include "seamline.pod" . | nindent 6 }}
      restartPolicy: Never
      nodeSelector: {{ toJson .Values.coordinators.nodeSelector }}
      tolerations: {{ toJson .Values.coordinators.tolerations }}
      containers:
        - {{- include "seamline.container" . | nindent 10 }}
          args: [init, {{ include "seamline.store" . }}]
{{- end }}
