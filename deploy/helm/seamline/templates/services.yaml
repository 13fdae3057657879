# For clients. Any worker serves any of them.
apiVersion: v1
kind: Service
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "seamline.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector:
    {{- include "seamline.labels" . | nindent 4 }}
    app.kubernetes.io/component: worker
  ports:
    - {name: sql, port: 4567, targetPort: sql}
    - {name: flight, port: 4568, targetPort: flight}
    - {name: https, port: 4569, targetPort: https}
---
# Gives each node the name by which its peers dial it, also before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "seamline.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "seamline.labels" . | nindent 4 }}
  ports:
    - {name: peers, port: 4570, targetPort: peers}
