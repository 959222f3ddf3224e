package keystone.blob.s3;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;
import keystone.wire.netty.PeerIdentity;
import keystone.wire.netty.Security;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.client.config.SdkAdvancedAsyncClientOption;
import software.amazon.awssdk.endpoints.EndpointUrl;
import software.amazon.awssdk.http.async.SdkAsyncHttpClient;
import software.amazon.awssdk.http.nio.netty.NettyNioAsyncHttpClient;
import software.amazon.awssdk.http.nio.netty.ProxyConfiguration;
import software.amazon.awssdk.http.nio.netty.SdkEventLoopGroup;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;

/**
 * The AWS SDK's client for each endpoint. Everything that the SDK would otherwise look up in
 * profiles, the environment or a metadata service is set here.
 */
public final class SdkClients implements AutoCloseable {
  static final int MAX_CONNECTIONS = 256;
  private static final Duration SMALL_REQUEST_TIMEOUT = Duration.ofSeconds(45);

  private final List<SdkAsyncHttpClient> transports;
  private final List<S3AsyncClient> clients;

  /** Makes clients with the SDK's own connections, for tools and comparisons. */
  public SdkClients(S3Settings settings) {
    this(
        settings,
        settings.endpoints().stream()
            .map(at -> new Route(at, settings.bucket(), settings.dialect().addressing()))
            .toList(),
        _ -> ownPool(settings));
  }

  SdkClients(S3Settings settings, List<Route> routes, IntFunction<SdkAsyncHttpClient> transport) {
    transports = IntStream.range(0, routes.size()).mapToObj(transport).toList();
    clients =
        IntStream.range(0, routes.size())
            .mapToObj(at -> build(settings, at, routes.get(at)))
            .toList();
  }

  private static SdkAsyncHttpClient ownPool(S3Settings settings) {
    NettyNioAsyncHttpClient.Builder pool =
        NettyNioAsyncHttpClient.builder()
            .eventLoopGroupBuilder(SdkEventLoopGroup.builder().numberOfThreads(2))
            .maxConcurrency(MAX_CONNECTIONS)
            .proxyConfiguration(
                ProxyConfiguration.builder()
                    .useSystemPropertyValues(false)
                    .useEnvironmentVariableValues(false)
                    .build());
    if (settings.endpoints().stream().allMatch(S3Settings::isMember)) {
      PeerIdentity member = Security.membership().orElseThrow();
      pool.tlsKeyManagersProvider(() -> new KeyManager[] {member.keys()})
          .tlsTrustManagersProvider(() -> new TrustManager[] {member.trust()});
    }
    return pool.build();
  }

  public S3AsyncClient forEndpoint(int index) {
    return clients.get(index);
  }

  @Override
  public void close() {
    clients.forEach(S3AsyncClient::close);
    transports.forEach(SdkAsyncHttpClient::close);
  }

  private S3AsyncClient build(S3Settings settings, int position, Route route) {
    return S3AsyncClient.builder()
        .httpClient(transports.get(position))
        .endpointOverride(S3Settings.asHttp(settings.endpoints().get(position)))
        .endpointProvider(following(route))
        .forcePathStyle(true)
        .region(Region.of(settings.region()))
        .credentialsProvider(
            () -> forSdk(settings.credentials().current(System.currentTimeMillis()).join()))
        .defaultsMode(DefaultsMode.STANDARD)
        .dualstackEnabled(false)
        .fipsEnabled(false)
        .disableS3ExpressSessionAuth(true)
        // Parts are given a checksum in a header. Not every S3 server takes the SDK's trailers.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false).expectContinueEnabled(false))
        .asyncConfiguration(async ->
            async.advancedOption(
                SdkAdvancedAsyncClientOption.FUTURE_COMPLETION_EXECUTOR, Runnable::run))
        .overrideConfiguration(overrides ->
            overrides
                .defaultProfileFile(ProfileFile.aggregator().build())
                .apiCallAttemptTimeout(SMALL_REQUEST_TIMEOUT)
                .retryStrategy(AwsRetryStrategy.doNotRetry()))
        .build();
  }

  private static AwsCredentials forSdk(Keys keys) {
    return keys.sessionToken() == null
        ? AwsBasicCredentials.create(keys.accessKey(), keys.secretKey())
        : AwsSessionCredentials.create(keys.accessKey(), keys.secretKey(), keys.sessionToken());
  }

  /** The URL of the bucket, or of where a redirect has pointed. */
  private static S3EndpointProvider following(Route route) {
    S3EndpointProvider usual = S3EndpointProvider.defaultProvider();
    return parameters ->
        usual
            .resolveEndpoint(parameters)
            .thenApply(endpoint -> {
              URI bucket =
                  URI.create(S3Settings.asHttp(route.bucket()).toString().replaceAll("/$", ""));
              return endpoint.toBuilder().endpointUrl(EndpointUrl.fromUri(bucket)).build();
            });
  }
}
