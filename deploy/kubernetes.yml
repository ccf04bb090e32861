# Three nodes in three zones, with TLS and tokens. See "Kubernetes" in docs/operations/installation.md.
apiVersion: v1
kind: Service
metadata: {name: lagbound-peers}
spec:
  clusterIP: None
  # /readyz is 503 until `lagbound init`, which needs the nodes to find each other.
  publishNotReadyAddresses: true
  selector: {app: lagbound}
  ports: [{name: peer, port: 7402}]
---
apiVersion: v1
kind: Service
metadata: {name: lagbound}
spec:
  selector: {app: lagbound}
  ports: [{name: https, port: 7400}, {name: grpc, port: 7401}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: lagbound}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: lagbound}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: lagbound}
spec:
  serviceName: lagbound-peers
  replicas: 3
  # No node is ready without the others, so OrderedReady would never start the second.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: lagbound}}
  template:
    metadata: {labels: {app: lagbound}}
    spec:
      # Service links would add LAGBOUND_* variables, which is the prefix of the flags.
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 120
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: lagbound}}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          labelSelector: {matchLabels: {app: lagbound}}
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
      containers:
        - name: lagbound
          image: registry.example.com/lagbound # Build it from the Dockerfile.
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}, readOnlyRootFilesystem: true}
          env:
            - {name: LAGBOUND_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - name: LAGBOUND_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: LAGBOUND_ADVERTISE_PEER_ADDR, value: "$(LAGBOUND_NAME).lagbound-peers.$(NAMESPACE).svc:7402"}
            - {name: LAGBOUND_JOIN, value: "lagbound-peers.$(NAMESPACE).svc:7402"}
            - {name: LAGBOUND_MEMORY_LIMIT, value: 8GiB}
            - {name: LAGBOUND_DATA_DIR, value: /data/node}
            - {name: LAGBOUND_RUN_DIR, value: /run/lagbound/lagbound-65532}
            - {name: LAGBOUND_SHUTDOWN_DELAY, value: 5s}
            - {name: LAGBOUND_TLS_CA, value: /credentials/ca.crt}
            - {name: LAGBOUND_TLS_CERT, value: "/credentials/$(LAGBOUND_NAME).crt"}
            - {name: LAGBOUND_TLS_KEY, value: "/credentials/$(LAGBOUND_NAME).key"}
            - {name: LAGBOUND_TOKENS_FILE, value: /credentials/tokens}
          ports:
            - {name: https, containerPort: 7400}
            - {name: grpc, containerPort: 7401}
            - {name: peer, containerPort: 7402}
          resources: {requests: {cpu: "4", memory: 10Gi}, limits: {memory: 10Gi}}
          startupProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, periodSeconds: 2, failureThreshold: 900}
          livenessProbe: {httpGet: {path: /healthz, port: https, scheme: HTTPS}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: https, scheme: HTTPS}, periodSeconds: 2}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: run, mountPath: /run/lagbound}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        # It lasts through restarts of the container. `hostPath: {path: /dev/shm}` also outlasts the pod.
        - {name: run, emptyDir: {medium: Memory}}
        - {name: credentials, secret: {secretName: lagbound, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 100Gi}}}
