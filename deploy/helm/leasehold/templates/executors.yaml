{{- $files := include "leasehold.executorFiles" . }}
{{- $component := list . "executor" }}
{{- with dict "root" . "component" "executor" "role" .Values.executors "files" $files "workloadKind" "StatefulSet" "clientPort" 7300 "httpPort" 7600 }}
{{ include "leasehold.commonObjects" . }}
---
{{ include "leasehold.headlessService" . }}
---
# A StatefulSet, because each executor needs a host name. It has no data.
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "leasehold.metadata" $component | nindent 2 }}
spec:
  serviceName: {{ include "leasehold.name" $component }}
  {{- include "leasehold.replicas" . | nindent 2 }}
  ordinals: { start: 1 }
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "leasehold.selector" $component | nindent 6 }}
  template:
    {{- include "leasehold.podTemplate" . | nindent 4 }}
      # The ledger places delegations on a new lease at once, so the pod's name must resolve by then.
      # A container that restarts keeps its address, and does not wait.
      initContainers:
        - name: dns-ttl
          image: {{ include "leasehold.image" $ }}
          args: [sleep, {{ $.Values.dnsTtlSeconds }}s]
          {{- include "leasehold.containerLimits" . | nindent 10 }}
      containers:
        - name: executor
          args: [executor, --config, /etc/leasehold/configuration/node.toml]
          {{- include "leasehold.container" . | nindent 10 }}
            - { name: NODE_NAME, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - name: POD_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
          volumeMounts:
            - { name: configuration, mountPath: /etc/leasehold/configuration, readOnly: true }
            - { name: keys, mountPath: /etc/leasehold/keys, readOnly: true }
            - { name: lease, mountPath: /run/leasehold }
      volumes:
        {{- include "leasehold.volumes" . | nindent 8 }}
        - { name: lease, emptyDir: { sizeLimit: 1Mi } }
{{- end }}
