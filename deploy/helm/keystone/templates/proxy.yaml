{{- $role := list . "proxy" }}
apiVersion: apps/v1
# Drivers are sent to each proxy by a name that its certificate covers, which a Deployment's pods lack.
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-proxy
spec:
  serviceName: {{ .Release.Name }}-proxy
  replicas: {{ .Values.proxy.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "keystone.labels" $role | nindent 6 }}
  template:
    metadata:
      labels: {{- include "keystone.labels" $role | nindent 8 }}
    spec:
      terminationGracePeriodSeconds: 75
      {{- include "keystone.spread" $role | nindent 6 }}
      {{- include "keystone.pod" . | nindent 6 }}
      containers:
        - {{- include "keystone.server" $role | nindent 10 }}
            - --listen=0.0.0.0:7687
            - --advertise=$(POD_NAME).{{ include "keystone.domain" $role }}:7687
            - --page=0.0.0.0:7474
            - --directory={{ include "keystone.members" . }}
