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
      # The wait before it is stopped, and the 75 s that it may then take.
      terminationGracePeriodSeconds: 135
      {{- include "keystone.spread" $role | nindent 6 }}
      {{- include "keystone.pod" . | nindent 6 }}
      containers:
        - {{- include "keystone.server" $role | nindent 10 }}
            - --listen=0.0.0.0:7687
            - --advertise=$(POD_NAME).{{ include "keystone.domain" $role }}:7687
            - --page=0.0.0.0:7474
            - --directory={{ include "keystone.members" . }}
          # The proxy that was restarted before this one has a new address. The cluster's DNS and a Java client may each
          # keep the old one for 30 s, and until then drivers can reach only this one.
          lifecycle:
            preStop:
              exec: {command: [sleep, "60"]}
