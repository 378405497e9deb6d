# docker build --build-arg VERSION=$(git describe --always) -t wayfern .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=unknown
RUN make install VERSION="$VERSION" DESTDIR=/image PREFIX=/usr && rm /image/usr/bin/wayfern-lab && mkdir /empty

FROM scratch
COPY --from=build /image/ /
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /empty /data
USER 65532:65532
ENV PATH=/usr/bin
ENV WAYFERN_DATA_DIR=/data
ENV WAYFERN_NETWORK_FILE=/etc/wayfern/network.toml
ENV WAYFERN_METRICS_LISTEN=:4190
ENV WAYFERN_HANDOFF_TIMEOUT=1m
VOLUME /data
EXPOSE 4100/udp 4190
HEALTHCHECK --start-period=5m CMD ["wayfern", "status"]
ENTRYPOINT ["wayfern"]
CMD ["serve"]
