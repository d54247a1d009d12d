/** FIX 4.4 on the wire: framing, and the text of values. It numbers nothing. */
package dev.twinlane.gateway.fix;
