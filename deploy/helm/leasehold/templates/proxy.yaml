{{- if .Values.deployment.proxyHost }}
{{- $files := dict "ca.pem" .Values.deployment.authorities "nginx.conf" (include "leasehold.nginx" .) | toYaml }}
{{- $component := list . "proxy" }}
{{- with dict "root" . "component" "proxy" "role" .Values.proxy "files" $files "workloadKind" "Deployment" "tlsSecret" .Values.proxy.tlsSecret }}
{{ include "leasehold.commonObjects" . }}
---
{{ include "leasehold.deployment" . }}
      containers:
        - name: proxy
          image: {{ quote .role.image }}
          command: [nginx, -e, stderr, -c, /etc/leasehold/configuration/nginx.conf]
          {{- include "leasehold.containerLimits" . | nindent 10 }}
          ports:
            - { name: https, containerPort: 8443 }
          readinessProbe:
            httpGet: { scheme: HTTPS, port: https, path: /proxy/healthz }
            periodSeconds: 2
          lifecycle:
            # Until the load balancer has stopped sending new connections.
            preStop: { sleep: { seconds: 10 } }
          volumeMounts:
            - { name: configuration, mountPath: /etc/leasehold/configuration, readOnly: true }
            - { name: keys, mountPath: /etc/leasehold/keys, readOnly: true }
            - { name: buffers, mountPath: /tmp }
      volumes:
        {{- include "leasehold.volumes" . | nindent 8 }}
        - { name: buffers, emptyDir: {} }
---
apiVersion: v1
kind: Service
metadata:
  {{- include "leasehold.metadata" $component | nindent 2 }}
  annotations: {{ toJson .role.service.annotations }}
spec:
  {{- if or .role.ingress.enabled (eq .role.service.type "ClusterIP") }}
  type: ClusterIP
  {{- else }}
  type: {{ .role.service.type }}
  # Otherwise clients would arrive from the nodes' addresses, and share those hosts' limits.
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{- include "leasehold.selector" $component | nindent 4 }}
  ports:
    - { name: https, port: 443, targetPort: https, appProtocol: https }
{{- if .role.ingress.enabled }}
---
apiVersion: networking.k8s.io/v1
kind: Ingress
metadata:
  {{- include "leasehold.metadata" $component | nindent 2 }}
  annotations: {{ toJson .role.ingress.annotations }}
spec:
  {{- with .role.ingress.className }}
  ingressClassName: {{ quote . }}
  {{- end }}
  tls:
    - { hosts: [{{ quote $.Values.deployment.proxyHost }}], secretName: {{ quote .tlsSecret }} }
  rules:
    - host: {{ quote $.Values.deployment.proxyHost }}
      http:
        paths:
          - path: /
            pathType: Prefix
            backend:
              service: { name: {{ include "leasehold.name" $component }}, port: { name: https } }
{{- end }}
{{- end }}
{{- end }}
