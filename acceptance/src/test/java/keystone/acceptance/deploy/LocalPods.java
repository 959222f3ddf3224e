package keystone.acceptance.deploy;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Objects.requireNonNull;

import io.fabric8.kubernetes.api.model.Container;
import io.fabric8.kubernetes.api.model.EnvVar;
import io.fabric8.kubernetes.api.model.PodSpec;
import io.fabric8.kubernetes.api.model.Quantity;
import io.fabric8.kubernetes.api.model.SecretKeySelector;
import io.fabric8.kubernetes.api.model.VolumeMount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;

/**
 * Runs pods as local processes. Each has a loopback address in place of a network of its own, a
 * folder for each volume, and a JVM that is told of its limits. A hosts file stands for DNS.
 */
final class LocalPods implements AutoCloseable {
  /** Apart from other runs on this machine, since the chart's ports are fixed. */
  private static final String NETWORK =
      "127.%d.%d."
          .formatted(
              100 + ProcessHandle.current().pid() / 256 % 100, ProcessHandle.current().pid() % 256);

  final Map<String, Pod> byName = new LinkedHashMap<>();
  private final Path folder;
  private int addresses;

  record Pod(PodSpec spec, String address, Process process, Path log) {
    Container container() {
      return spec.getContainers().getFirst();
    }
  }

  LocalPods(Path folder) {
    this.folder = folder;
  }

  Path secret(String name) {
    return folder.resolve("secret-" + name);
  }

  String newAddress(String host) throws IOException {
    addresses++;
    alias(NETWORK + addresses, host);
    return NETWORK + addresses;
  }

  void alias(String address, String host) throws IOException {
    Files.writeString(folder.resolve("hosts"), address + " " + host + "\n", CREATE, APPEND);
  }

  String dnsOption() {
    return "-Djdk.net.hosts.file=" + folder.resolve("hosts");
  }

  Pod start(String name, String address, PodSpec spec) throws IOException {
    Container container = spec.getContainers().getFirst();
    ProcessBuilder builder =
        new ProcessBuilder(
            Stream.concat(container.getCommand().stream(), container.getArgs().stream())
                .map(word -> word.replace("0.0.0.0", address))
                .toArray(String[]::new));
    for (VolumeMount mount : container.getVolumeMounts()) {
      String local =
          spec.getVolumes().stream()
              .filter(volume -> volume.getName().equals(mount.getName()))
              .map(volume -> secret(volume.getSecret().getSecretName()))
              .findAny()
              .orElse(folder.resolve(name))
              .toString();
      builder.command().replaceAll(word -> word.replace(mount.getMountPath(), local));
    }
    Map<String, String> environment = builder.environment();
    for (EnvVar variable : container.getEnv()) {
      String value = valueOf(variable, name, container);
      for (Map.Entry<String, String> earlier : environment.entrySet()) {
        value = value.replace("$(" + earlier.getKey() + ")", earlier.getValue());
      }
      environment.put(variable.getName(), value);
      String expanded = value;
      builder.command().replaceAll(word -> word.replace("$(" + variable.getName() + ")", expanded));
    }
    StringBuilder options = new StringBuilder(" " + dnsOption());
    container
        .getResources()
        .getLimits()
        .forEach((resource, limit) ->
            options
                .append(resource.equals("cpu") ? " -XX:ActiveProcessorCount=" : " -XX:MaxRAM=")
                .append(Quantity.getAmountInBytes(limit)));
    environment.merge("KEYSTONE_JAVA_OPTIONS", options.toString(), String::concat);
    environment.merge("PATH", Keystone.HOME.toString(), (usual, home) -> home + ":" + usual);
    environment.put("KEYSTONE_NO_BUILD", "1");
    builder.command().addFirst("env");
    Path log = folder.resolve(name + ".log");
    Pod pod =
        new Pod(
            spec,
            address,
            builder.redirectErrorStream(true).redirectOutput(log.toFile()).start(),
            log);
    byName.put(name, pod);
    return pod;
  }

  @Override
  public void close() {
    for (Pod pod : byName.values()) {
      pod.process.descendants().forEach(ProcessHandle::destroyForcibly);
      pod.process.destroyForcibly().onExit().join();
    }
  }

  private String valueOf(EnvVar variable, String pod, Container container) throws IOException {
    if (variable.getValueFrom() == null) {
      return variable.getValue();
    }
    if (variable.getValueFrom().getResourceFieldRef() != null) {
      return requireNonNull(container.getResources().getRequests().get("cpu")).getAmount();
    }
    SecretKeySelector key = variable.getValueFrom().getSecretKeyRef();
    return key == null ? pod : Files.readString(secret(key.getName()).resolve(key.getKey()));
  }
}
