{{- range list "directory" "storage" "proxy" }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ . }}
  labels: {{- include "keystone.labels" (list $ .) | nindent 4 }}
spec:
  clusterIP: None
  # A process needs its peers' names in order to become ready, and while it stops.
  publishNotReadyAddresses: true
  selector: {{- include "keystone.labels" (list $ .) | nindent 4 }}
  ports:
    - {name: monitor, port: 7800}
---
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
spec:
  selector: {{- include "keystone.labels" (list . "proxy") | nindent 4 }}
  ports:
    - {name: bolt, port: 7687}
    - {name: page, port: 7474}
