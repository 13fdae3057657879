{{- if .Values.monitoring.secret }}
{{- $labels := merge (include "seamline.labels" . | fromYaml) .Values.monitoring.labels }}
{{- $job := printf "%s/%s" .Release.Namespace .Release.Name }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ quote .Release.Name }}
  labels: {{ toJson $labels }}
spec:
  selector:
    matchLabels:
      {{- include "seamline.labels" . | nindent 6 }}
      app.kubernetes.io/component: worker
  podMetricsEndpoints:
    - port: https
      scheme: https
      tlsConfig:
        serverName: {{ .Release.Name }}.{{ .Release.Namespace }}.svc
        ca: {secret: {name: {{ quote .Values.secrets.tls }}, key: ca.crt}}
      basicAuth:
        username: {name: {{ quote .Values.monitoring.secret }}, key: username}
        password: {name: {{ quote .Values.monitoring.secret }}, key: password}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ quote .Release.Name }}
  labels: {{ toJson $labels }}
# The operator names a PodMonitor's job after its namespace and its name.
spec: {{ .Files.Get "files/alerts.yaml" | replace "job=~\".*seamline.*\"" (printf "job=%q" $job) | fromYaml | toJson }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-dashboard
  labels:
    {{- include "seamline.labels" . | nindent 4 }}
    grafana_dashboard: "1"
data:
  seamline.json: {{ .Files.Get "files/dashboard.json" | quote }}
{{- end }}
