{{- range list "directory" "storage" "proxy" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "keystone.labels" (list $ .) | nindent 6 }}
{{- end }}
