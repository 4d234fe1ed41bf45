{{/* It resolves each upstream when it is used, so pods come and go without a reload. */}}
{{- define "leasehold.nginx" -}}
{{- $hasIpv6 := eq .Values.listenAddress "::" -}}
daemon off;
pid /tmp/nginx.pid;
error_log stderr;
worker_processes {{ .Values.proxy.workerCount }};
worker_rlimit_nofile 65536;
worker_shutdown_timeout 5s;
events { worker_connections 60000; }

http {
    access_log off;
    {{- range list "client_body" "proxy" "fastcgi" "uwsgi" "scgi" }}
    {{ . }}_temp_path /tmp/{{ . }};
    {{- end }}
    resolver {{ .Values.proxy.dnsService }}.{{ .Values.deployment.clusterDomain }} valid=1s ipv6={{ $hasIpv6 | ternary "on" "off" }};
    resolver_timeout 2s;
    map $http_upgrade $upstream_connection { default upgrade; "" close; }
    # With a variable in its path, each handshake reads the certificate, and so sees a renewal.
    map "" $keys { default /etc/leasehold/keys; }
    map "" $voters { default {{ include "leasehold.domain" (list . "ledger") }}; }
    map "" $archives { default {{ include "leasehold.domain" (list . "archive") }}; }
    map "" $relays { default {{ include "leasehold.domain" (list . "relay") }}; }

    server {
        listen {{ include "leasehold.listen" (list . 8443) }} ssl{{ $hasIpv6 | ternary " ipv6only=off" "" }};
        ssl_certificate $keys/tls.crt;
        ssl_certificate_key $keys/tls.key;
        ssl_protocols TLSv1.2 TLSv1.3;
        client_max_body_size 2m;
        large_client_header_buffers 4 80k;

        proxy_http_version 1.1;
        proxy_set_header Upgrade $http_upgrade;
        proxy_set_header Connection $upstream_connection;
        proxy_set_header X-Forwarded-For {{ .Values.proxy.ingress.enabled | ternary "$proxy_add_x_forwarded_for" "$remote_addr" }};
        proxy_connect_timeout 1s;
        # The names include nodes that are still recovering.
        proxy_next_upstream error timeout http_503;
        proxy_ssl_protocols TLSv1.3;
        proxy_ssl_verify on;
        proxy_ssl_trusted_certificate /etc/leasehold/configuration/ca.pem;
        proxy_ssl_server_name on;
        proxy_ssl_name ledger.leasehold.invalid;

        # An EventSource never reconnects after an error status, so it gets an empty stream instead.
        error_page 502 504 = @unavailable;
        location @unavailable {
            types {}
            default_type text/event-stream;
            if ($http_accept = text/event-stream) {
                add_header Access-Control-Allow-Origin *;
                return 200 "retry: 1000\n\n";
            }
            return 502;
        }

        location = /proxy/healthz { return 200; }
        location = /metrics { return 404; }
        location / { proxy_pass https://$voters:7100; }
        {{- if .Values.deployment.archiveCount }}
        location /v1/changes { proxy_pass https://$archives:7100; }
        location /v1/records/history { proxy_pass https://$archives:7100; }
        location ~ "^/archives/archive-([0-9]{1,3})/v1/socket$" {
            proxy_pass https://{{ .Release.Name }}-archive-$1.$archives:7100/v1/socket$is_args$args;
        }
        {{- end }}
        location = /relays/v1/socket {
            proxy_pass https://$relays:7050/v1/socket$is_args$args;
            proxy_ssl_name relay.leasehold.invalid;
        }
        # A client chooses only the number, so it reaches no other host or port.
        location ~ "^/executors/({{ .Release.Name }}-executor-[0-9]{1,5})/v1/socket$" {
            proxy_pass https://$1.{{ include "leasehold.domain" (list . "executor") }}:7300/v1/socket$is_args$args;
            proxy_ssl_name executor.leasehold.invalid;
        }
    }
}
{{- end }}
