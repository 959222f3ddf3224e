{{- $role := list . "directory" }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-directory
spec:
  serviceName: {{ .Release.Name }}-directory
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "keystone.labels" $role | nindent 6 }}
  template:
    metadata:
      labels: {{- include "keystone.labels" $role | nindent 8 }}
    spec:
      # A member stays until the others can spare it.
      terminationGracePeriodSeconds: 600
      {{- include "keystone.spread" $role | nindent 6 }}
      {{- include "keystone.pod" . | nindent 6 }}
      containers:
        - {{- include "keystone.server" $role | nindent 10 }}
            - --dir=/var/lib/keystone/directory
            - --listen=0.0.0.0:7600
            - --advertise=$(POD_NAME).{{ include "keystone.domain" $role }}:7600
            - --members={{ include "keystone.members" . }}
            - --partitions={{ .Values.partitions }}
            - --expect-nodes={{ mul (len .Values.zones) .Values.storage.nodesPerZone }}
  {{- include "keystone.claim" $role | nindent 2 }}
