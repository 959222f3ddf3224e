# One image for every role. Its context is the folder that holds the release archive:
#   ./keystone release target/image && docker build -t keystone -f deploy/Dockerfile target/image
FROM eclipse-temurin:25-jdk AS unpacked
COPY keystone-*.tar.gz /keystone.tar.gz
RUN mkdir /opt/keystone && tar -xzf /keystone.tar.gz -C /opt/keystone --strip-components=1

FROM eclipse-temurin:25-jdk
COPY --from=unpacked /opt/keystone /opt/keystone
ENV PATH=/opt/keystone:$PATH
# The start-up cache names the jars by their times, so it is recorded where they will stay.
RUN keystone build && useradd --uid 7687 keystone && install -d -o keystone /var/lib/keystone
# The JVM would take a quarter of the container's memory. What this leaves is for buffers and code.
ENV KEYSTONE_JAVA_OPTIONS=-XX:MaxRAMPercentage=70
USER 7687
ENTRYPOINT ["keystone"]
