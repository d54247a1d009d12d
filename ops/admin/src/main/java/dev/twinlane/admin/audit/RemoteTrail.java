package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.trail.TrailMessage;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The trail that one lane of a running log node serves.
 *
 * @param silence why it is not worth waiting for, or null
 */
record RemoteTrail(Operator operator, String endpoint, @Nullable String silence, long committed)
    implements SurveyedTrail {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Override
  public Facts about(int strategy, long id) throws IOException {
    return ask(new TrailMessage.About(strategy, id), TrailMessage.Found.class, TIMEOUT).facts();
  }

  @Override
  public TrailMessage.Part part(Query query) throws IOException {
    return ask(new TrailMessage.Read(query), TrailMessage.Part.class, TIMEOUT);
  }

  <T> T ask(TrailMessage request, Class<T> expected, Duration timeout) throws IOException {
    if (silence != null) {
      throw new IOException(endpoint + ": " + silence);
    }
    String service =
        request instanceof TrailMessage.Follow ? TrailMessage.TAIL_SERVICE : TrailMessage.SERVICE;
    TrailMessage answer = operator.ask(endpoint, service, TrailMessage.CODEC, request, timeout);
    if (answer instanceof TrailMessage.Failed failed) {
      throw new IOException(endpoint + ": " + failed.reason());
    } else if (!expected.isInstance(answer)) {
      throw new IOException(endpoint + ": its answer does not fit the request");
    }
    return expected.cast(answer);
  }

  @Override
  public String toString() {
    return endpoint;
  }
}
