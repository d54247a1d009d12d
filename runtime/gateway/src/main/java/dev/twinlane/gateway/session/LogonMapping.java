package dev.twinlane.gateway.session;

import dev.twinlane.adapter.FixField;
import dev.twinlane.adapter.FixLogon;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.gateway.fix.FixWriter;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;
import dev.twinlane.io.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Words a Logon in the venue's version of FIX, and lets the dialect edit or sign it. */
final class LogonMapping {
  private static final String FIX_5_0_SP2 = "9";

  private LogonMapping() {}

  /** Throws {@link MalformedException} if the dialect fails. */
  static FixWriter encode(
      SiteContext context,
      Route route,
      int heartbeatSeconds,
      boolean resets,
      long number,
      long timeNs) {
    FixVersion version = context.venue().session().version();
    List<FixField> body = new ArrayList<>();
    body.add(new FixField(Tags.ENCRYPT_METHOD, "0"));
    body.add(new FixField(Tags.HEART_BT_INT, Integer.toString(heartbeatSeconds)));
    if (resets) {
      body.add(new FixField(Tags.RESET_SEQ_NUM_FLAG, "Y"));
    }
    route.logonTags.forEach(field -> body.add(new FixField(field.tag(), field.value())));
    if (version == FixVersion.FIXT_1_1
        && body.stream().noneMatch(field -> field.tag() == Tags.DEFAULT_APPL_VER_ID)) {
      body.add(new FixField(Tags.DEFAULT_APPL_VER_ID, FIX_5_0_SP2));
    }
    Optional<String> secret = context.passwords().of(route.login);
    FixLogon logon = new FixLogon(header(version, route, number, timeNs), body, secret);
    try {
      context.dialect().logon(logon);
    } catch (Throwable e) {
      throw new MalformedException("the dialect failed on the Logon: " + e);
    }
    if (!logon.secretIsTaken()) {
      secret.ifPresent(password -> addPassword(logon, version, password));
    }
    FixWriter out = MsgTypes.begin(MsgTypes.LOGON);
    route.logonHeaderTags.forEach(field -> out.add(field.tag(), field.value()));
    logon.fields().forEach(field -> out.add(field.tag(), field.value()));
    return out;
  }

  private static List<FixField> header(FixVersion version, Route route, long number, long timeNs) {
    List<FixField> header = new ArrayList<>();
    header.add(new FixField(Tags.BEGIN_STRING, version.beginString()));
    header.add(new FixField(Tags.MSG_TYPE, MsgTypes.LOGON));
    header.add(new FixField(Tags.SENDER_COMP_ID, route.compId));
    header.add(new FixField(Tags.TARGET_COMP_ID, route.target));
    header.add(new FixField(Tags.MSG_SEQ_NUM, Long.toString(number)));
    header.add(new FixField(Tags.SENDING_TIME, FixValues.timestampText(timeNs)));
    route.logonHeaderTags.forEach(field -> header.add(new FixField(field.tag(), field.value())));
    return header;
  }

  /** FIX 4.2 has no Password. A venue that takes one all the same also asks for a Username. */
  private static void addPassword(FixLogon logon, FixVersion version, String password) {
    if (!logon.text(Tags.USERNAME).isEmpty()) {
      logon.set(Tags.PASSWORD, password);
    } else if (version == FixVersion.FIX_4_2) {
      logon
          .set(Tags.RAW_DATA_LENGTH, Integer.toString(password.length()))
          .set(Tags.RAW_DATA, password);
    } else {
      logon.set(Tags.USERNAME, logon.text(Tags.SENDER_COMP_ID)).set(Tags.PASSWORD, password);
    }
  }
}
